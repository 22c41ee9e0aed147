package health

import "github.com/sovira/vodstore/internal/model/cluster"

// GetFence returns the fence of the controller's term.
func (f *Fleet) GetFence() cluster.Fence { return f.fence }
