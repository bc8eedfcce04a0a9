package main

import (
	"fmt"
	"html"
	"io"
	"math"
	"strconv"
	"strings"
)

// The data colours are from the Okabe-Ito palette, for colour-blind readers.
const (
	blue, vermilion, orange, black = "#0072b2", "#d55e00", "#e69f00", "#222222"
	grey, lightGrey, bandGrey      = "#8c96a0", "#d8dce0", "#f2f4f6"
)

// A canvas collects SVG elements. The y axis points down.
type canvas struct {
	width, height float64
	body          strings.Builder
}

func (c *canvas) drawRectangle(x, y, width, height float64, colour string) {
	fmt.Fprintf(&c.body, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"/>`+"\n", x, y, width, height, colour)
}

func (c *canvas) drawLine(x1, y1, x2, y2 float64, colour string) {
	c.drawPath(fmt.Sprintf("M%.1f %.1fL%.1f %.1f", x1, y1, x2, y2), colour, 1)
}

func (c *canvas) drawPath(path, colour string, width float64) {
	fmt.Fprintf(&c.body, `<path d="%s" fill="none" stroke="%s" stroke-width="%.1f" stroke-linejoin="round"/>`+"\n", path, colour, width)
}

// drawText draws text whose anchor, which is start, middle or end, is at x on the baseline y.
func (c *canvas) drawText(x, y float64, anchor, colour, text string) {
	fmt.Fprintf(&c.body, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, html.EscapeString(text))
}

func (c *canvas) drawTitle(x, y float64, text string) {
	fmt.Fprintf(&c.body, `<text x="%.1f" y="%.1f" font-weight="bold" fill="%s">%s</text>`+"\n", x, y, black, html.EscapeString(text))
}

func (c *canvas) drawSlantedText(x, y float64, text string) {
	fmt.Fprintf(&c.body, `<text transform="translate(%.1f %.1f) rotate(-40)" fill="%s">%s</text>`+"\n", x, y, black, html.EscapeString(text))
}

// writeSVG writes the document on a white background, so that it is legible in a dark theme.
func (c *canvas) writeSVG(output io.Writer) error {
	_, err := fmt.Fprintf(output, `<svg xmlns="http://www.w3.org/2000/svg" width="%.0[1]f" height="%.0[2]f" viewBox="0 0 %.0[1]f %.0[2]f" font-family="sans-serif" font-size="12">
<rect width="%.0[1]f" height="%.0[2]f" fill="#ffffff"/>
%[3]s</svg>
`, c.width, c.height, c.body.String())
	return err
}

// formatNumber rounds to three significant digits, or to an integer with thousands separators.
func formatNumber(number float64) string {
	if number < 100 {
		return strconv.FormatFloat(number, 'g', 3, 64)
	}
	text := strconv.FormatFloat(math.Round(number), 'f', 0, 64)
	for i := len(text) - 3; i > 0; i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return text
}
