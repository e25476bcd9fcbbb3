// Package message encodes the requests that holders and gateways send to the disks of a set,
// and merges the replies of those disks. It performs no I/O.
//
// Every request starts with quorum.Set.AppendPrefix, and every reply with AppendReplyPrefix.
//
//   - rpc.GrantLock takes a GrantRequest and returns its scope's MinToken and the revisions, unless DetailNone was requested.
//   - rpc.ReleaseLock is one-way and takes a key.
//   - rpc.RevokeLock is one-way, from a disk to a holder, and takes a Revocation.
//   - rpc.WriteRecord takes a WriteRequest followed by AppendPayloadHead and the payload.
//   - rpc.MarkRecord is one-way and takes a MarkRequest.
//   - rpc.ValidateRecord takes a ValidateRequest.
//   - rpc.ReadRecords takes a ReadRequest and returns a source state byte and each key's revisions.
//   - rpc.ScanRecords takes a ScanRequest and returns what ScanMerger.Add reads.
//   - rpc.RepairRecord is one-way and takes a key that the disk should repair.
//   - rpc.GrantPartition takes a PartitionRequest.
//   - rpc.ExportRecord takes an ExportRequest, and returns the result of AppendExportedScope and then what rpc.GrantLock does.
//   - rpc.ScanBatch takes a quorum.Batch of rpc.ScanRecords requests.
package message
