package admin

import (
	"context"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

type nodeInjectCommand struct {
	Target                   nodeTarget `embed:""`
	Channels                 int        `required:"" help:"Concurrent operations; 0 turns the injection off."`
	ShiftMS                  float64    `name:"shift-ms" help:"Fixed part of the service time."`
	ExpMeanMS                float64    `name:"exp-mean-ms" help:"Mean of the exponential part."`
	HiccupProbability        float64    `help:"Probability that an operation has a hiccup."`
	HiccupMS                 float64    `name:"hiccup-ms" help:"Duration of a hiccup."`
	BytesPerSecond           float64    `help:"Transfer rate. If set, each channel is one disk, and one operation covers a range of a file."`
	SeekMS                   float64    `name:"seek-ms" help:"Part of the mean time that depends on the seek distance. It applies with --bytes-per-second."`
	FlashShiftMS             float64    `name:"flash-shift-ms" help:"Fixed time of an operation on a flash directory. It applies with --flash-bytes-per-second."`
	FlashBytesPerSecond      float64    `help:"Transfer rate of each flash directory."`
	HiccupPeriodMS           float64    `name:"hiccup-period-ms" help:"Apply --hiccup-probability to each such period of busy time instead of each operation."`
	OpenOperations           int        `help:"Random accesses that opening a file costs. It applies with --bytes-per-second, like the following flags."`
	InnerRateRatio           float64    `help:"Transfer rate of the innermost zone over that of the outermost. Files then lie at their real block addresses."`
	MetadataByteScale        float64    `help:"Factor for the transferred bytes of manifests and headers, in a test with scaled bytes."`
	LimitOperationsPerSecond float64    `help:"Limit of each disk's sustained operations."`
	LimitBytesPerSecond      float64    `help:"Limit of each disk's sustained transfer rate."`
	BurstSeconds             float64    `help:"Time for which an idle disk accumulates the allowance of those limits."`
}

func (c *nodeInjectCommand) Run(ctx context.Context, connection *client.Client) error {
	injection := api.Injection{
		Channels: c.Channels, ShiftMS: c.ShiftMS, ExpMeanMS: c.ExpMeanMS, HiccupProbability: c.HiccupProbability, HiccupMS: c.HiccupMS,
		BytesPerSecond: c.BytesPerSecond, SeekMS: c.SeekMS, FlashShiftMS: c.FlashShiftMS, FlashBytesPerSecond: c.FlashBytesPerSecond,
		HiccupPeriodMS: c.HiccupPeriodMS, OpenOperations: c.OpenOperations, InnerRateRatio: c.InnerRateRatio, MetadataByteScale: c.MetadataByteScale,
		LimitOperationsPerSecond: c.LimitOperationsPerSecond, LimitBytesPerSecond: c.LimitBytesPerSecond, BurstSeconds: c.BurstSeconds,
	}
	return c.Target.report("injection set", connection.SetInjection(ctx, c.Target.Name, injection))
}
