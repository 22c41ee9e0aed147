package etcdadapter

import "reflect"

// getPrivateField returns the address of an unexported field below the struct that owner points to.
// etcd has no option for its backend or its dialer. It panics if the path or the type has changed.
func getPrivateField[Field any](owner any, path ...string) *Field {
	value := reflect.ValueOf(owner)
	for _, name := range path {
		value = reflect.Indirect(value).FieldByName(name)
	}
	return reflect.NewAt(value.Type(), value.Addr().UnsafePointer()).Interface().(*Field)
}
