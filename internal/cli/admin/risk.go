package admin

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/format/video"
)

// AtRiskCommand is `vodstore at-risk`.
type AtRiskCommand struct {
	Limit              uint `default:"1000" help:"Maximum number of versions; 0 lists all."`
	command.Connection `embed:""`
}

// Run lists the versions at risk, those with the fewest fragments first.
func (c *AtRiskCommand) Run(ctx context.Context, connection *client.Client) error {
	list := api.RiskList{Videos: []api.VideoAtRisk{}}
	for {
		page, err := connection.ListVideosAtRisk(ctx, list.NextAfter, command.GetPageSize(c.Limit, len(list.Videos)))
		if err != nil {
			return err
		}
		list = api.RiskList{Videos: append(list.Videos, page.Videos...), NextAfter: page.NextAfter, UnlistedCount: page.UnlistedCount, Stale: list.Stale || page.Stale}
		if list.NextAfter == "" || command.GetPageSize(c.Limit, len(list.Videos)) == 0 {
			break
		}
	}
	defer printOmissions(list)
	return c.PrintResult(list, func(output command.Table) {
		output.AddRow("ID", "VERSION", "FRAGMENTS", "UNAVAILABLE ON", "DEPENDS ON ZONE")
		for _, risk := range list.Videos {
			version := risk.Version
			if risk.Current {
				version = "current"
			}
			output.AddRow(risk.ID, version, fmt.Sprintf("%d of %d", risk.AvailableFragments, video.TotalFragments), strings.Join(risk.UnavailableNodes, ","), risk.RequiredZone)
		}
	})
}

func printOmissions(list api.RiskList) {
	if list.NextAfter != "" {
		fmt.Fprintln(os.Stderr, "more versions follow: pass --limit 0")
	}
	if list.UnlistedCount > 0 {
		fmt.Fprintf(os.Stderr, "warning: %d more versions are at risk than the controller can list\n", list.UnlistedCount)
	}
	if list.Stale {
		fmt.Fprintln(os.Stderr, "warning: the list may be incomplete, because a node or a disk has changed since the last count")
	}
}
