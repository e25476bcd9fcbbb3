package main

// firstPackSeed is the first seed of the simulation with packs. The other kinds of seed follow at their usual distances.
const firstPackSeed = 9_000_000

// packMutations remove the rules of packs and of erasure.
var packMutations = []mutation{
	{
		name: "pack-confirmation", directory: "object/pack", function: "commitRecord",
		original: "c.options.Extents.Confirm(ctx, e.Set, []extent.Extent{e})", replacement: "nil",
		violations: "recovery|redundancy|availability", schedule: "replacementsDuringPacking",
	},
	{
		name: "condition-of-swaps", directory: "object/reference", function: "SwapMember",
		original: "target.Condition = stored.RequireUnchanged()",
		replacement: "target.Condition = stored.RequireUnchanged(); " +
			"if current, _ := t.ReadMember(ctx, member); current.HasExtentMap { target.Condition = current.RequireUnchanged() }",
		violations: "linearizability|content", schedule: "writesDuringPacking",
	},
	{
		name: "source-of-repeated-swaps", directory: "object/reference", function: "SwapMember",
		original: "!bytes.Equal(stored.Content, source.Content)", replacement: "!stored.HasExtentMap", violations: "content", schedule: "writesDuringPacking",
	},
	{
		name: "open-pack-of-swaps", directory: "object/pack", function: "confirmOpen",
		replacement: "return nil", violations: "packs", schedule: "removalDuringPacking",
	},
	{
		name: "closing-before-removal", directory: "object/pack", function: "confirmOpen",
		original: " || err == nil && value.ETag != codec.PackOpen", replacement: ` || value.ETag == "other"`, violations: "packs", schedule: "removalDuringPacking",
	},
	{
		name: "fence-of-swaps", directory: "object/reference", function: "ReleaseMember",
		original: "t.RecoverRecord(ctx, t.describeRecord(member.ObjectName).Key)", replacement: "nil", violations: "packs", schedule: "swapInFlight",
	},
	{
		name: "unpacking-of-live-members", directory: "object/reference", function: "ReleaseMember",
		original: "t.unpackVersion(ctx, member.ObjectName, &stored)", replacement: "nil", violations: "packs",
	},
	{
		name: "older-versions-as-members", directory: "object/reference", function: "ReleaseMember", firstSeed: firstVersionSeed,
		original: "t.ReadMember(ctx, member)", replacement: "t.ReadMember(ctx, codec.PackMember{ObjectName: member.ObjectName})", violations: "packs",
	},
	{
		// Without KeepModTime, the writer's assertion would end the process before the test reports a failure.
		name: "no-pack-in-new-versions", directory: "object/reference", function: "commitUnpacked",
		replacement: "return func() (err error) { target.KeepModTime = true; stored.ModTime, err = w.WriteObject(ctx, target, stored, nil); return err }()",
		test:        "object/pack:TestCopyOntoAPackedSourceGetsItsOwnExtent",
	},
	{
		name: "finalization-before-packs", directory: "object/pack", function: "CheckFormatVersion",
		replacement: "return nil", test: "object/pack:TestNoPackIsWrittenBeforeTheUpgradeIsFinalized",
	},
	{
		name: "erasure-of-packs", directory: "maintenance/pack", function: "CompactNow", replacement: "return nil", violations: "erasure",
	},
	{
		name: "erasure-after-lost-marks", directory: "maintenance/erase", function: "settleRecords",
		replacement: "return nil", test: "maintenance/erase:TestCommandErasesARevisionThatALostMarkHasKept",
	},
}
