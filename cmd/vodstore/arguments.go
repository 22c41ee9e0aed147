package main

import (
	"errors"
	"fmt"
	"reflect"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"
)

// listArgumentMappers keeps kong from replacing the bytes of an argument that are not UTF-8, which would name
// another file. A string keeps them. The path types refuse them, because kong's checks would use the changed name.
func listArgumentMappers() []kong.Option {
	decodeString := kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		token, err := ctx.Scan.PopValue("string")
		if err == nil {
			target.SetString(fmt.Sprint(token.Value))
		}
		return err
	})
	// The type nonempty is for an optional argument, so that an empty shell variable does not select its default.
	decodeNonEmpty := kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		if err := decodeString(ctx, target); err != nil || target.String() != "" {
			return err
		}
		return errors.New("the argument is empty")
	})
	options := []kong.Option{kong.KindMapper(reflect.String, decodeString), kong.NamedMapper("nonempty", decodeNonEmpty)}
	defaults := kong.NewRegistry().RegisterDefaults()
	// The zero time would count as an absent flag.
	options = append(options, kong.TypeMapper(reflect.TypeFor[time.Time](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		if err := defaults.ForValue(target).Decode(ctx, target); err != nil || !target.Interface().(time.Time).IsZero() {
			return err
		}
		return errors.New("the time is in the year 1, expected one such as 2030-01-31T20:00:00Z")
	})))
	for _, name := range []string{"path", "existingfile", "existingdir"} {
		options = append(options, kong.NamedMapper(name, kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
			if path := ctx.Scan.Peek().String(); !utf8.ValidString(path) {
				return fmt.Errorf("path %q is not valid UTF-8; use another name or a symbolic link", path)
			}
			return defaults.ForNamedValue(name, target).Decode(ctx, target)
		})))
	}
	return options
}
