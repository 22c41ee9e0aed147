package media

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// verifier executes each recipe as a download would, and compares the result with the source.
// It builds its own objects and recipes; their checksums prove that they are the emitted ones.
type verifier struct {
	asset            *Asset
	cache            objectCache
	recipe           recipe
	position         int64
	actual, expected []byte
	// built describes the objects that the verification has used, by index.
	built       map[int]manifest.Object
	objectCount int
}

func newVerifier(asset *Asset) *verifier {
	blockBytes := min(maxBlockBytes, asset.size)
	v := &verifier{
		asset: asset, actual: make([]byte, blockBytes), expected: make([]byte, blockBytes),
		built: map[int]manifest.Object{}, objectCount: len(asset.objectSizes),
	}
	for _, size := range asset.objectSizes {
		v.cache.objects = append(v.cache.objects, manifest.Object{Size: size})
	}
	maxObjectBytes := slices.Max(asset.objectSizes)
	v.cache.readObject = func(index int, object []byte) ([]byte, error) {
		if object == nil {
			object = make([]byte, maxObjectBytes)
		}
		object = object[:asset.objectSizes[index]]
		if err := asset.fillObject(index, object); err != nil {
			return nil, err
		}
		description := describeObject(object)
		err := v.compareObject(index, description)
		v.built[index] = description
		return object, err
	}
	return v
}

func (v *verifier) verifySource(ctx context.Context) error {
	err := writeRecipes(v.asset.source, v.asset.size, v.asset.visitExtents, func(recipe []byte, length int) error {
		v.built[v.objectCount] = describeObject(recipe)
		v.objectCount++
		return v.verifyWindow(ctx, recipe, length)
	})
	if err == nil && v.position != v.asset.size {
		return fmt.Errorf("windows total %d bytes, expected %d", v.position, v.asset.size)
	}
	return err
}

// compareObjects returns an error unless the verification applies to emitted.
func (v *verifier) compareObjects(emitted []manifest.Object) error {
	if len(emitted) != v.objectCount {
		return fmt.Errorf("%d objects were emitted, expected %d", len(emitted), v.objectCount)
	}
	for index, object := range emitted {
		if err := v.compareObject(index, object); err != nil {
			return err
		}
	}
	return nil
}

func (v *verifier) compareObject(index int, object manifest.Object) error {
	if built, found := v.built[index]; found && built != object {
		return fmt.Errorf("object %d was built with checksum %#x and with %#x", index, built.Checksum, object.Checksum)
	}
	return nil
}

// verifyWindow checks the next window of the source.
func (v *verifier) verifyWindow(ctx context.Context, encodedRecipe []byte, length int) error {
	if err := v.recipe.decode(encodedRecipe, v.cache.objects, length); err != nil {
		return err
	}
	for offset := 0; offset < length; offset += len(v.actual) {
		if err := ctx.Err(); err != nil {
			return err
		}
		count := min(len(v.actual), length-offset)
		if err := v.recipe.assembleBlock(v.actual[:count], int64(offset), v.cache.readSlice); err != nil {
			return err
		}
		if err := track.ReadFull(v.asset.source, v.expected[:count], v.position); err != nil {
			return err
		}
		if !bytes.Equal(v.actual[:count], v.expected[:count]) {
			return fmt.Errorf("the %d bytes at offset %d differ from the source", count, v.position)
		}
		v.position += int64(count)
	}
	return nil
}
