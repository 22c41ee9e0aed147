package importplan

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxEntryBytes exceeds the entry of a package with 100,000 files.
const maxEntryBytes = 256 << 20

// WriteEntry writes one line with one call of Write.
func WriteEntry(output io.Writer, entry *Entry) error {
	line, err := json.Marshal(entry, json.Deterministic(true), jsontext.AllowInvalidUTF8(true))
	if err == nil {
		_, err = output.Write(append(line, '\n'))
	}
	return err
}

// Plan is a sequence of entries in a file. Its memory is 8 bytes for each title, and the entries that share an ID.
type Plan struct {
	file *os.File
	// mutex guards writer and idHashes.
	mutex    sync.Mutex
	writer   *bufio.Writer
	idHashes []uint64
	// resolutions replace the actions of entries, by index.
	resolutions          map[int]resolution
	areReimportsDisabled bool
}

// Create returns an empty plan in directory. Close does not remove its file.
func Create(directory string) (*Plan, error) {
	file, err := os.CreateTemp(directory, "plan-")
	return &Plan{file: file, writer: bufio.NewWriter(file)}, err
}

// Close closes the file.
func (p *Plan) Close() error { return p.file.Close() }

// Add appends entry. It is safe for concurrent use.
func (p *Plan) Add(entry *Entry) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if entry.claimsID() {
		p.idHashes = append(p.idHashes, xxh3.HashString(entry.ID))
	}
	return WriteEntry(p.writer, entry)
}

func (e *Entry) claimsID() bool { return e.ID != "" && e.Action != Omit && e.Action != Ignore }

// Load adds the entries of a user's plan, which is invalid if two of them would store one ID. It accepts indented JSON.
func (p *Plan) Load(ctx context.Context, input io.Reader, validate func(*Entry) error) error {
	if err := decodeEntries(ctx, transform.NewReader(input, unicode.BOMOverride(transform.Nop)), func(entry *Entry) error {
		if err := entry.Validate(); err != nil {
			return err
		} else if err := validate(entry); err != nil {
			return err
		}
		return p.Add(entry)
	}); err != nil {
		return err
	}
	return p.visitCollisions(ctx, func(*Entry) bool { return false }, func(id string, candidates []candidate) error {
		if candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return !c.action.IsStoring() }); len(candidates) > 1 {
			return fmt.Errorf("%s would be stored as %q: give each its own id, or the action ignore", formatCandidates(candidates), id)
		}
		return nil
	})
}

// DisableReimports changes each Reimport to Import.
func (p *Plan) DisableReimports() { p.areReimportsDisabled = true }

// Visit passes the entries in order, after the last call of Add.
func (p *Plan) Visit(ctx context.Context, visit func(*Entry) error) error {
	if err := p.writer.Flush(); err != nil {
		return err
	}
	index := 0
	var visitErr error
	err := decodeEntries(ctx, io.NewSectionReader(p.file, 0, math.MaxInt64), func(entry *Entry) error {
		if resolved, found := p.resolutions[index]; found {
			entry.Action, entry.Reason = resolved.action, resolved.reason
		} else if p.areReimportsDisabled && entry.Action == Reimport {
			entry.Action = Import
		}
		index, visitErr = index+1, visit(entry)
		return visitErr
	})
	if visitErr != nil {
		return visitErr
	}
	return err
}

// lineCounter limits the size of an entry, and counts the lines that a decoder has read.
type lineCounter struct {
	input                 io.Reader
	lineCount, entryBytes int
}

func (c *lineCounter) Read(buffer []byte) (int, error) {
	if c.entryBytes > maxEntryBytes {
		return 0, fmt.Errorf("an entry has over %d bytes", maxEntryBytes)
	}
	count, err := c.input.Read(buffer)
	c.lineCount, c.entryBytes = c.lineCount+bytes.Count(buffer[:count], []byte{'\n'}), c.entryBytes+count
	return count, err
}

// decodeEntries adds the entry's first line number to an error.
func decodeEntries(ctx context.Context, input io.Reader, visit func(*Entry) error) error {
	counter := &lineCounter{input: input}
	decoder := jsontext.NewDecoder(counter)
	for ; ctx.Err() == nil; counter.entryBytes = 0 {
		kind := decoder.PeekKind()
		lineNumber := 1 + counter.lineCount - bytes.Count(bytes.TrimLeft(decoder.UnreadBuffer(), " \t\r\n"), []byte{'\n'})
		var entry Entry
		err := json.UnmarshalDecode(decoder, &entry, json.RejectUnknownMembers(true))
		switch {
		case err == io.EOF: //nolint:errorlint // A truncated entry has another error.
			return nil
		case kind == '[':
			err = errors.New("it is an array, expected one object for each title: convert it with jq -c '.[]'")
		case err != nil && entry.Version > Version:
			err = entry.Validate()
		case err != nil:
			err = describeJSONError(err)
		default:
			err = visit(&entry)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	return context.Cause(ctx)
}

func describeJSONError(err error) error {
	if semantic, found := errors.AsType[*json.SemanticError](err); found && semantic.JSONPointer != "" {
		field := strings.TrimPrefix(string(semantic.JSONPointer), "/")
		if errors.Is(err, json.ErrUnknownName) {
			return fmt.Errorf("the field %q is unknown", field)
		}
		expected := strings.NewReplacer("time.Time", "time in RFC 3339", "int64", "integer", "int", "integer", "[]", "list of ").Replace(fmt.Sprint(semantic.GoType))
		return fmt.Errorf("the field %q has an invalid value, expected the type %s", field, expected)
	}
	return fmt.Errorf("expected a JSON object as 'vodstore import plan' writes it: %w", err)
}
