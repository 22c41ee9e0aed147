package demo

import (
	"math"
	"slices"
)

type color struct{ red, green, blue float32 }

func (c color) blend(other color, opacity float64) color {
	weight := float32(min(max(opacity, 0), 1))
	return color{c.red + (other.red-c.red)*weight, c.green + (other.green-c.green)*weight, c.blue + (other.blue-c.blue)*weight}
}

type point struct{ x, y float64 }

func (p point) interpolate(other point, fraction float64) point {
	return point{p.x + (other.x-p.x)*fraction, p.y + (other.y-p.y)*fraction}
}

// canvas is an RGB picture over a fixed background. It tracks the macroblocks that are drawn on,
// so that a frame costs time only for those.
type canvas struct {
	pixels, background []color
	isDrawn, wasDrawn  [len(frame{})]bool
}

func newCanvas() *canvas {
	c := &canvas{pixels: make([]color, len(frame{})*macroblockSize*macroblockSize)}
	drawBackground(c)
	c.background = slices.Clone(c.pixels)
	for i := range c.isDrawn {
		c.isDrawn[i], c.wasDrawn[i] = false, true
	}
	return c
}

// blendPixel stores pixels in macroblock order.
func (c *canvas) blendPixel(x, y int, paint color, opacity float64) {
	if opacity <= 0 || x < 0 || x >= width || y < 0 || y >= heightMacroblocks*macroblockSize {
		return
	}
	block := y/macroblockSize*widthMacroblocks + x/macroblockSize
	pixel := &c.pixels[(block*macroblockSize+y%macroblockSize)*macroblockSize+x%macroblockSize]
	*pixel, c.isDrawn[block] = pixel.blend(paint, opacity), true
}

// drawLine draws an antialiased line with round ends; with equal ends it is a disc.
func (c *canvas) drawLine(from, to point, radius float64, paint color, opacity float64) {
	deltaX, deltaY := to.x-from.x, to.y-from.y
	squaredLength := max(deltaX*deltaX+deltaY*deltaY, 1e-9)
	for y := int(min(from.y, to.y) - radius - 1); y <= int(max(from.y, to.y)+radius+1); y++ {
		for x := int(min(from.x, to.x) - radius - 1); x <= int(max(from.x, to.x)+radius+1); x++ {
			offsetX, offsetY := float64(x)-from.x, float64(y)-from.y
			along := min(max((offsetX*deltaX+offsetY*deltaY)/squaredLength, 0), 1)
			offsetX, offsetY = offsetX-along*deltaX, offsetY-along*deltaY
			c.blendPixel(x, y, paint, opacity*min(radius+0.5-math.Sqrt(offsetX*offsetX+offsetY*offsetY), 1))
		}
	}
}

// convertChanges writes the changed macroblocks to output as BT.601 4:2:0, and restores the background.
func (c *canvas) convertChanges(output *frame) {
	const pixelCount = macroblockSize * macroblockSize
	for block := range output {
		if !c.isDrawn[block] && !c.wasDrawn[block] {
			continue
		}
		pixels := c.pixels[block*pixelCount:][:pixelCount]
		for i, pixel := range pixels {
			output[block][i] = byte(16.5 + 0.2568*pixel.red + 0.5041*pixel.green + 0.0979*pixel.blue)
		}
		for i := range pixelCount / 4 {
			corner := i/8*2*macroblockSize + i%8*2
			mean := pixels[corner].blend(pixels[corner+1], 0.5).blend(pixels[corner+macroblockSize].blend(pixels[corner+macroblockSize+1], 0.5), 0.5)
			output[block][pixelCount+i] = byte(128.5 - 0.1482*mean.red - 0.291*mean.green + 0.4392*mean.blue)
			output[block][pixelCount*5/4+i] = byte(128.5 + 0.4392*mean.red - 0.3678*mean.green - 0.0714*mean.blue)
		}
		copy(pixels, c.background[block*pixelCount:])
		c.wasDrawn[block], c.isDrawn[block] = c.isDrawn[block], false
	}
}

// glyphs are polylines on a 5x9 grid: each pair of digits is a column and a row.
var glyphs = map[rune][]string{
	'v': {"032843"}, 'o': {"133344473818070413"}, 'd': {"40481807041343"}, 's': {"4313041536473808"},
	't': {"11172838", "0333"}, 'r': {"0308", "052343"}, 'e': {"481807041333444505"},
	'0': {"103041473818070110"}, '1': {"112028", "1838"}, '2': {"01103041430848"}, '3': {"01103041433424", "344547381807"},
	'4': {"38300646"}, '5': {"400003334447381807"}, '6': {"30100107183847453404"}, '7': {"004018"},
	'8': {"14030110304143341405071838474534"}, '9': {"18384741301001031444"}, ':': {"2323", "2727"},
}

// drawText draws text centered on center, with unit pixels between grid points.
func (c *canvas) drawText(text string, center point, unit float64, paint color) {
	const advance = 6.2
	left := center.x - unit*(advance*float64(len(text)-1)+4)/2
	for index, character := range text {
		for _, line := range glyphs[character] {
			locate := func(i int) point {
				return point{left + unit*(advance*float64(index)+float64(line[i]-'0')), center.y + unit*(float64(line[i+1]-'0')-4)}
			}
			for i := 2; i < len(line); i += 2 {
				c.drawLine(locate(i-2), locate(i), unit*0.45, paint, 1)
			}
		}
	}
}
