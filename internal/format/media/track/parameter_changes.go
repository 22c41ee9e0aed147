package track

import "bytes"

// parameterChanges finds keyframes that depend on parameter sets which neither they nor the init segment have.
type parameterChanges struct {
	// initial has the sets of the init segment: those of the configuration, or those up to the first keyframe.
	initial parameterSets
	isFixed bool
	// By role, isPresent describes the current picture, and isChanged the last picture that had such a set.
	isPresent, isChanged [RolePPS + 1]bool
}

func (c *parameterChanges) add(role UnitRole, nalUnit []byte) {
	if c.initial == nil {
		c.initial = parameterSets{}
	}
	if nalUnit = bytes.TrimRight(nalUnit, "\x00"); !c.isFixed {
		c.initial.add(role, nalUnit)
		return
	}
	c.isChanged[role] = c.isChanged[role] && c.isPresent[role] || !c.initial.contains(role, nalUnit)
	c.isPresent[role] = true
}

// readConfig precedes the pictures.
func (c *parameterChanges) readConfig(configured parameterSets) {
	for role, nalUnits := range configured {
		for _, nalUnit := range nalUnits {
			c.add(role, nalUnit)
		}
	}
	c.isFixed = c.initial.isComplete()
}

// FinishPicture follows ReadUnit for the units before a picture's first slice.
func (v *VideoSignals) FinishPicture(isKeyframe bool) {
	c := &v.parameterChanges
	for role, isChanged := range c.isChanged {
		v.LacksParameterSets = v.LacksParameterSets || isKeyframe && isChanged && !c.isPresent[role]
	}
	c.isFixed = c.isFixed || isKeyframe && c.initial.isComplete()
	clear(c.isPresent[:])
}
