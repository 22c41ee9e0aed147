package scenario

import (
	"fmt"

	"go.yaml.in/yaml/v3"
)

// checkEmptyValues refuses a key without a value, which the decoder would take for 0 or for the default.
func checkEmptyValues(text []byte) error {
	var document yaml.Node
	if err := yaml.Unmarshal(text, &document); err != nil {
		return err
	}
	for queue := []*yaml.Node{&document}; len(queue) > 0; queue = append(queue[1:], queue[0].Content...) {
		for index, child := range queue[0].Content {
			if queue[0].Kind == yaml.MappingNode && index%2 == 1 && child.Tag == "!!null" && child.Value == "" {
				key := queue[0].Content[index-1]
				return fmt.Errorf("line %d: %s has no value: set one, or remove the key", key.Line, key.Value)
			}
		}
	}
	return nil
}
