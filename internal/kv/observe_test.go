package kv_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/kv/sendtime"
	"skerry/internal/maintenance/heal"
	"skerry/internal/object"
	"skerry/internal/object/multipart"
	"skerry/internal/server"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// writeAfterPause writes key with a body that pauses while duringPause runs.
func writeAfterPause(t *testing.T, gateway *server.Node, key record.Key, duringPause func()) error {
	stalls := gateway.Transport.Clock().Stalls()
	startTime := time.Now()
	arrival := stalls.BeginArrival(stalls.Now())
	request := sendtime.NewRequest(arrival, sendtime.Signature{})
	write := gateway.Records.BeginWrite(sendtime.WithRequest(t.Context(), request), client.WriteRules{Key: key})
	defer write.Watch.Start(t.Context())()
	time.Sleep(record.ReorderingLimit + time.Second)
	duringPause()
	request.RecordBodyWait(time.Since(startTime), 1)
	arrival.Complete(0)
	_, err := write.Write(t.Context(), key, record.Write{Delete: true})
	return err
}

func deleteKey(t *testing.T, c *testnode.Cluster, key record.Key) {
	_, err := c.Nodes[1].Records.Write(t.Context(), key, record.Write{Delete: true})
	require.NoError(t, err)
}

func TestPausedUploadIsLateAfterAPurgeOnlyIfItsKeyWasDeleted(t *testing.T) {
	const tombstoneAge = 10 * time.Second
	for deletedName, expected := range map[string]error{"Other": nil, "Key": record.ErrTooLate} {
		virtualtime.Test(t, func(t *testing.T) {
			c := testnode.Start(t, testnode.Options{ServerCount: 4, Heal: heal.Settings{TombstoneAge: tombstoneAge}})
			require.ErrorIs(t, writeAfterPause(t, c.Nodes[0], record.Key{Name: "Key"}, func() {
				deleteKey(t, c, record.Key{Name: deletedName})
				time.Sleep(3 * tombstoneAge)
				require.Zero(t, purgeTombstones(t, c), "the servers have purged the tombstone")
			}), expected, deletedName)
		})
	}
}

func TestPausedUploadIsLateAfterAMoveOnlyIfItsKeyWasDeleted(t *testing.T) {
	for _, test := range []struct {
		isDeleted, isInstant bool
		expected             error
	}{{}, {isDeleted: true, expected: record.ErrTooLate}, {isDeleted: true, isInstant: true, expected: record.ErrTooLate}} {
		runSlotMove(t, func(t *testing.T, m *slotMove) {
			require.ErrorIs(t, writeAfterPause(t, m.Nodes[0], m.key, func() {
				if test.isDeleted {
					deleteKey(t, m.Cluster, m.key)
				}
				m.startMove(0, 1)
				if !test.isInstant {
					time.Sleep(2 * time.Second)
				}
				m.finishMove()
				time.Sleep(time.Second)
			}), test.expected, "%+v", test)
		})
	}
}

func TestBodyThatIsReadBeforeItsUploadBeginsIsLateAfterAMoveOnlyIfItsKeyWasDeleted(t *testing.T) {
	for name, expected := range map[string]error{"object": nil, "part": nil, "deleted object": record.ErrTooLate} {
		runSlotMove(t, func(t *testing.T, m *slotMove) {
			gateway, key := m.Nodes[0], "key"
			for gateway.Objects.LocateObject(moveBucket, key).Set != 1 {
				key += "x"
			}
			upload, err := gateway.Uploads.CreateUpload(t.Context(), multipart.CreateUploadRequest{Bucket: moveBucket, Key: key})
			require.NoError(t, err)
			stalls := gateway.Transport.Clock().Stalls()
			arrival := stalls.BeginArrival(stalls.Now())
			request := sendtime.NewRequest(arrival, sendtime.Signature{})
			ctx := sendtime.WithRequest(t.Context(), request)
			watch := gateway.Objects.WatchObject(moveBucket, key)
			if name == "part" {
				watch = gateway.Uploads.WatchPart(upload.UploadRef, 1)
			}
			stopWatch := watch.Start(ctx)
			time.Sleep(record.ReorderingLimit + time.Second)
			if name == "deleted object" {
				deleteKey(t, m.Cluster, gateway.Objects.LocateObject(moveBucket, key))
			}
			m.startMove(0, 1)
			time.Sleep(2 * time.Second)
			m.finishMove()
			time.Sleep(time.Second)
			request.RecordBodyWait(arrival.GetHeaderAge(), 1)
			arrival.Complete(0)
			stopWatch()
			// A cached lock would still know when its key was absent.
			for server := range m.Nodes {
				m.Network.Pause(m.Address(server))
				time.Sleep(2 * time.Second)
				m.Network.Resume(m.Address(server))
			}
			time.Sleep(time.Second)
			if body := (object.Body{Reader: strings.NewReader("x"), Size: 1, Watch: watch}); name == "part" {
				_, err = gateway.Uploads.PutPart(ctx, upload.UploadRef, 1, body)
			} else {
				_, err = gateway.Objects.PutObject(ctx, object.PutRequest{Bucket: moveBucket, Key: key, Body: body})
			}
			require.ErrorIs(t, err, expected, name)
		})
	}
}
