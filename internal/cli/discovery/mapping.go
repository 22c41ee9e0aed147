package discovery

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/sovira/vodstore/internal/cli/csvfile"
	"github.com/sovira/vodstore/internal/format/video"
)

var mappingColumns = []string{"key", "id", "part"}

// Mapping assigns files, playlists and directories to video IDs. One Walk consumes it.
type Mapping struct {
	rowsByName map[string][]*mappingRow
	// directories has every directory that contains a row's name.
	directories map[string]bool
	// mutex guards rowsByID and the results in the rows. A title leaves rowsByID when it is visited.
	mutex    sync.Mutex
	rowsByID map[string][]*mappingRow
}

type mappingRow struct {
	name, id string
	// part, unless empty, is the path in the title of a file, or the directory there of a playlist's or directory's files.
	part string

	isResolved bool
	members    []Member
	err        error
}

// ParseMapping reads CSV or TSV with a header row. convertKey returns a key's name in the source.
func ParseMapping(input io.Reader, convertKey func(key string) (string, error)) (*Mapping, error) {
	records, err := csvfile.Open(input, isMappingHeader)
	if err != nil {
		return nil, err
	}
	header, err := records.Read()
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	columns, err := parseHeader(header)
	if err != nil {
		return nil, err
	}
	records.TrimLeadingSpace = false // A key may begin with a space.
	m := &Mapping{rowsByName: map[string][]*mappingRow{}, directories: map[string]bool{}, rowsByID: map[string][]*mappingRow{}}
	for {
		record, err := records.Read()
		if errors.Is(err, io.EOF) && len(m.rowsByID) == 0 {
			return nil, errors.New("it has no rows")
		} else if errors.Is(err, io.EOF) {
			return m, nil
		} else if err != nil {
			return nil, err
		}
		if err := m.addRecord(columns, record, convertKey); err != nil {
			lineNumber, _ := records.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
}

func isMappingHeader(row []string, rowIndex int) bool {
	_, err := parseHeader(row)
	return rowIndex == 0 && err == nil
}

func parseHeader(header []string) (columns []string, err error) {
	for _, field := range trimEmptyFields(header) {
		if column := strings.ToLower(strings.TrimSpace(field)); slices.Contains(mappingColumns, column) && !slices.Contains(columns, column) {
			columns = append(columns, column)
		}
	}
	if len(columns) < len(trimEmptyFields(header)) || !slices.Contains(columns, "key") || !slices.Contains(columns, "id") {
		return nil, fmt.Errorf("the header is %.100q, expected the columns key, id and optionally part", strings.Join(header, ","))
	}
	return columns, nil
}

func trimEmptyFields(record []string) []string {
	for len(record) > 0 && strings.TrimSpace(record[len(record)-1]) == "" {
		record = record[:len(record)-1]
	}
	return record
}

func (m *Mapping) addRecord(columns, record []string, convertKey func(string) (string, error)) (err error) {
	if record = trimEmptyFields(record); len(record) == 0 {
		return nil
	} else if len(record) > len(columns) {
		return fmt.Errorf("it has %d fields, expected %d; quote a key that contains the separator", len(record), len(columns))
	}
	fields := map[string]string{}
	for index, field := range record {
		fields[columns[index]] = field
	}
	if fields["key"] == "" || !utf8.ValidString(fields["key"]) {
		return fmt.Errorf("the key is %.200q, expected text in UTF-8, or UTF-16 with a byte order mark", fields["key"])
	}
	row := &mappingRow{id: strings.TrimSpace(fields["id"]), part: strings.TrimSpace(fields["part"])}
	row.name, err = convertKey(fields["key"])
	if err = cmp.Or(err, video.ValidateID(row.id)); err != nil {
		return err
	}
	if row.part != "" {
		if row.part, err = convertToPath(row.part); err != nil {
			return fmt.Errorf("part %.200q: %w", fields["part"], err)
		}
	}
	m.rowsByName[row.name], m.rowsByID[row.id] = append(m.rowsByName[row.name], row), append(m.rowsByID[row.id], row)
	for directory := range ListAncestors(row.name) {
		m.directories[directory] = true
	}
	return nil
}

// contains reports whether a row has this name, or one below it.
func (m *Mapping) contains(name string) bool { return m.rowsByName[name] != nil || m.directories[name] }

// needsTree reports whether entry is a mapped playlist or is in a mapped directory.
func (m *Mapping) needsTree(entry File) bool {
	return IsPlaylist(entry.Name) && m.rowsByName[entry.Name] != nil || m.rowsByName[getDirectory(strings.TrimSuffix(entry.Name, "/"))] != nil
}
