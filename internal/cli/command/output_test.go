package command

import (
	"strings"
	"testing"
	"text/tabwriter"

	"github.com/stretchr/testify/require"
)

func TestCellCannotAddALineOrAColumn(t *testing.T) {
	var output strings.Builder
	table := Table{tabwriter.NewWriter(&output, 0, 0, 1, ' ', 0)}
	table.AddRow("session\ns3 has failed\r\t\u2028", "late")
	require.NoError(t, table.writer.Flush())
	require.Equal(t, "session\ufffds3 has failed\ufffd\ufffd\u2028 late\n", output.String())
}
