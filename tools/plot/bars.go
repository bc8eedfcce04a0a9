package main

import (
	"fmt"
	"math"
	"strings"
)

const (
	barsLeft, barsWidth, valueWidth     = 200.0, 380.0, 200.0
	barHeight, barPitch, chartSeparator = 16.0, 24.0, 36.0
)

// drawBars draws consecutive rows with the same chart title on one linear axis from zero. The
// range from low to high is optional, and labels that start with Septet are highlighted.
func drawBars(t *table) (*canvas, error) {
	titles, labels := t.getStrings("chart"), t.getStrings("label")
	values, lows, highs := t.getNumbers("value"), t.getNumbers("low"), t.getNumbers("high")
	if t.err != nil {
		return nil, t.err
	}
	c := &canvas{width: barsLeft + barsWidth + valueWidth}
	for _, run := range findRuns(titles) {
		c.height += chartSeparator
		c.drawTitle(10, c.height-12, titles[run[0]])
		scale := barsWidth / max(1e-9, findMax(values[run[0]:run[1]], highs[run[0]:run[1]]))
		for i := run[0]; i < run[1]; i++ {
			if math.IsNaN(values[i]) {
				return nil, fmt.Errorf("row %d: value is empty, expected a number", i+2)
			}
			colour, middle, end, text := grey, c.height+barHeight/2, values[i], formatNumber(values[i])
			if strings.HasPrefix(labels[i], "Septet") {
				colour = blue
			}
			c.drawText(barsLeft-8, middle+4, "end", black, labels[i])
			c.drawRectangle(barsLeft, c.height, values[i]*scale, barHeight, colour)
			if lows[i] <= highs[i] {
				c.drawPath(fmt.Sprintf("M%.1f %.1fv8m0 -4H%.1fm0 -4v8", barsLeft+lows[i]*scale, middle-4, barsLeft+highs[i]*scale), black, 1)
				end, text = max(end, highs[i]), fmt.Sprintf("%s (%s–%s)", text, formatNumber(lows[i]), formatNumber(highs[i]))
			}
			c.drawText(barsLeft+end*scale+6, middle+4, "start", black, text)
			c.height += barPitch
		}
	}
	c.height += barPitch - barHeight
	return c, nil
}
