package cli

import (
	"encoding"
	"fmt"
	"reflect"
	"slices"

	"github.com/alecthomas/kong"
)

// commandLine turns pointers to parsed flag structs back into arguments, for `up` to pass on.
func commandLine(groups ...any) []string {
	var args []string
	for _, group := range groups {
		for _, flag := range kong.Must(group, kong.NoDefaultHelp(), helpGroups).Model.Flags {
			if !flag.HasDefault && flag.Target.IsZero() {
				continue
			}
			for _, value := range flagValues(flag) {
				args = append(args, "--"+flag.Name+"="+value)
			}
		}
	}
	return args
}

// flagValues returns what to give a flag: one value, or several if it is a list with no separator.
func flagValues(flag *kong.Flag) []string {
	value := reflect.Indirect(flag.Target)
	if text, ok := marshalText(value); ok {
		return []string{text}
	}
	var items []string
	separator := flag.Tag.Sep
	switch value.Kind() {
	case reflect.Slice:
		for _, item := range value.Seq2() {
			items = append(items, valueText(item))
		}
	case reflect.Map:
		for key, item := range value.Seq2() {
			items = append(items, valueText(key)+"="+valueText(item))
		}
		slices.Sort(items)
		separator = flag.Tag.MapSep
	default:
		return []string{valueText(value)}
	}
	if separator == -1 {
		return items
	}
	return []string{kong.JoinEscaped(items, separator)}
}

func valueText(value reflect.Value) string {
	if text, ok := marshalText(value); ok {
		return text
	}
	return fmt.Sprint(value.Interface())
}

func marshalText(value reflect.Value) (string, bool) {
	pointer := reflect.New(value.Type()) // it has the value's methods and a pointer's
	pointer.Elem().Set(value)
	marshaler, ok := reflect.TypeAssert[encoding.TextMarshaler](pointer)
	if !ok {
		return "", false
	}
	text, err := marshaler.MarshalText()
	return string(text), err == nil
}
