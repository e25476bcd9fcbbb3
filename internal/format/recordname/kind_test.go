package recordname

import (
	"go/ast"
	"go/parser"
	"go/token"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
)

func listAllKinds() []Kind { return ListKinds(func(Properties) bool { return true }) }

func TestEveryDeclaredKindHasARow(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "kind.go", nil, 0)
	require.NoError(t, err)
	var declared []Kind
	for node := range ast.Preorder(file) {
		if spec, isSpec := node.(*ast.ValueSpec); isSpec && strings.HasPrefix(spec.Names[0].Name, "Kind") {
			declared = append(declared, Kind(spec.Values[0].(*ast.BasicLit).Value[1]))
		}
	}
	assert.ElementsMatch(t, declared, listAllKinds())
}

func TestNamesFollowTheRowOfTheirKind(t *testing.T) {
	ref := UploadRef{Bucket: "bucket", Key: "a\x00b", UploadID: strings.Repeat("0", UploadIDLength)}
	objectName, versionID := FormatObject(ref.Bucket, ref.Key), revisioned.Revision{Token: 1 << 60, Sequence: 0xffff}
	for _, kind := range listAllKinds() {
		properties := kind.GetProperties()
		name := kind.FormatPrefix() + map[Fields]string{
			BucketField: ref.Bucket, ObjectFields: FormatObject(ref.Bucket, ref.Key)[1:],
			UploadFields: ref.FormatName(KindUpload)[1:], PartFields: ref.FormatPartName(7)[1:],
			VersionFields: FormatVersion(objectName, versionID)[1:], DataReferenceFields: FormatDataReference(objectName, "\x00\x00345678", versionID)[1:],
			LaneFields: FormatLanePrefix(KindOutboxSegment, 3)[1:] + "suffix",
			PackFields: PackRef{Set: 3}.FormatName()[1:],
		}[properties.Fields]
		parsed, isValid := Parse(name)
		require.True(t, isValid, "name=%q", name)
		assert.Contains(t, parsed.String(), properties.Description)
		assert.Equal(t, properties.IsRow, parsed.VersionID == versionID && FindHead(name) == objectName, "name=%q", name)

		bucket, key, hasSlot := FindSlotKey(name)
		require.Equal(t, properties.HasSlot, hasSlot, "name=%q", name)
		if hasSlot {
			assert.NotEqual(t, NoFields, properties.Fields)
			assert.Equal(t, []string{parsed.Bucket, parsed.Key}, []string{bucket, key})
		}
		assert.Equal(t, unicode.IsLower(rune(kind)), properties.IsScoped, "name=%q", name)
		assert.Equal(t, properties.IsScoped, FindScope(name) == ref.Bucket, "name=%q", name)
	}
}

func TestUnlistedKindHasNoNames(t *testing.T) {
	const unlisted Kind = '?'
	assert.Panics(t, func() { FormatBucketRecord(unlisted, "bucket") })
	assert.Panics(t, func() { UploadRef{}.FormatName(unlisted) })
	for _, name := range []string{"", "?bucket", "?bucket\x00key", KeyTable + "suffix"} {
		_, isValid := Parse(name)
		assert.False(t, isValid, "name=%q", name)
	}
}
