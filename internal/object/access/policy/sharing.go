package policy

import (
	"fmt"

	"skerry/internal/base/wire"
	"skerry/internal/object/event"
)

// PublicAccessBlock is the setting of that name. ACLs grant nothing, so their two flags are only stored.
type PublicAccessBlock struct {
	BlockPublicAcls, IgnorePublicAcls bool
	// BlockPublicPolicy refuses a new policy that IsPublic.
	BlockPublicPolicy bool
	// RestrictPublicBuckets denies every anonymous request.
	RestrictPublicBuckets bool
}

func (b *PublicAccessBlock) listFlags() [4]*bool {
	return [...]*bool{&b.BlockPublicAcls, &b.IgnorePublicAcls, &b.BlockPublicPolicy, &b.RestrictPublicBuckets}
}

// BucketAccess is what a bucket's owner has decided about its users. A nil *BucketAccess is that of a new bucket.
type BucketAccess struct {
	// Policy is nil if the bucket has none.
	Policy *Policy
	// Block is nil if it was deleted.
	Block *PublicAccessBlock
	// Notifications are here because every write needs them too, also while some set has no quorum.
	Notifications event.Rules
}

// GetNotifications accepts a nil receiver.
func (a *BucketAccess) GetNotifications() event.Rules {
	if a == nil {
		return nil
	}
	return a.Notifications
}

// GetPolicy returns nil for a bucket without a policy.
func (a *BucketAccess) GetPolicy() *Policy {
	if a == nil {
		return nil
	}
	return a.Policy
}

// GetBlock returns the flags that are in force, and whether the bucket has the setting. A new bucket has all flags.
func (a *BucketAccess) GetBlock() (block PublicAccessBlock, exists bool) {
	switch {
	case a == nil:
		return PublicAccessBlock{BlockPublicAcls: true, IgnorePublicAcls: true, BlockPublicPolicy: true, RestrictPublicBuckets: true}, true
	case a.Block == nil:
		return PublicAccessBlock{}, false
	default:
		return *a.Block, true
	}
}

// AdmitsAnonymous reports whether both the block and the policy allow some request without a signature.
func (a *BucketAccess) AdmitsAnonymous() bool {
	block, _ := a.GetBlock()
	return !block.RestrictPublicBuckets && a.Policy.AdmitsAnonymous()
}

// Clone returns a copy that the caller may change.
func (a *BucketAccess) Clone() *BucketAccess {
	clone := &BucketAccess{Policy: a.GetPolicy(), Notifications: a.GetNotifications()}
	if block, exists := a.GetBlock(); exists {
		clone.Block = &block
	}
	return clone
}

// These follow the bits of listFlags in the first byte of the encoding.
const (
	hasBlockFlag = 1 << (4 + iota)
	hasNotificationsFlag
)

// Encode returns a byte of flags, any notification rules, and the document of the policy.
func (a *BucketAccess) Encode() []byte {
	var flags byte
	if block, exists := a.GetBlock(); exists {
		flags = hasBlockFlag
		for index, isSet := range block.listFlags() {
			if *isSet {
				flags |= 1 << index
			}
		}
	}
	encoded := []byte{flags}
	if rules := a.GetNotifications(); len(rules) > 0 {
		encoded = rules.Append([]byte{flags | hasNotificationsFlag})
	}
	return append(encoded, a.GetPolicy().Document()...)
}

// DecodeBucketAccess is the inverse of Encode. It returns nil for empty input.
func DecodeBucketAccess(encoded []byte) (*BucketAccess, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	flags := encoded[0]
	if flags >= 2*hasNotificationsFlag {
		return nil, fmt.Errorf("the stored bucket policy has unknown flags=%#x", flags)
	}
	decoded, d := &BucketAccess{}, wire.NewDecoder(encoded[1:])
	if flags&hasNotificationsFlag != 0 {
		decoded.Notifications = event.ReadRules(d)
	}
	if decoded.Policy = LoadBucketPolicy(d.Rest()); d.Err() != nil {
		return nil, fmt.Errorf("the stored notification rules: %w", d.Err())
	}
	if flags&hasBlockFlag != 0 {
		decoded.Block = &PublicAccessBlock{}
		for index, isSet := range decoded.Block.listFlags() {
			*isSet = flags&(1<<index) != 0
		}
	}
	return decoded, nil
}
