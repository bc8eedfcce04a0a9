package encodings

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

const (
	modulePath  = "github.com/lomafreight/septet"
	wirePath    = modulePath + "/internal/base/wire"
	listFormat  = "{{.ImportPath}}\t{{.Export}}\t{{.Dir}}\t{{join .GoFiles \" \"}}"
	programPath = modulePath + "/cmd/septet"
)

// panickingEncoders are the functions and methods of package wire that panic on an overlong field. The message is their last argument.
var panickingEncoders = []string{"Marshal", "Append", "Hash"}

// findPanickingCalls returns the positions of the program's calls of panickingEncoders, by the static type of their message.
// The type wire.Message is followed by a slash and the caller's package.
func findPanickingCalls(t *testing.T) map[string][]token.Position {
	listing := testutil.Must(exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-f", listFormat, programPath, modulePath+"/client").Output())
	fileSet, exportPaths, calls := token.NewFileSet(), map[string]string{}, map[string][]token.Position{}
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exportPaths[path]) })}
	for line := range strings.Lines(string(listing)) { // A package follows its dependencies.
		fields := strings.Split(line, "\t")
		path, directory := fields[0], fields[2]
		exportPaths[path] = fields[1]
		if !strings.HasPrefix(path, modulePath) || path == wirePath {
			continue
		}
		var files []*ast.File
		for name := range strings.FieldsSeq(fields[3]) {
			files = append(files, testutil.Must(parser.ParseFile(fileSet, filepath.Join(directory, name), nil, 0)))
		}
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}}
		testutil.Must(config.Check(path, fileSet, files, info))
		for expression := range info.Types {
			if message := findEncodedMessage(info, expression); message != nil {
				name := strings.TrimPrefix(types.TypeString(info.TypeOf(message), (*types.Package).Name), "*")
				if name == "wire.Message" {
					name += "/" + filepath.Base(path)
				}
				calls[name] = append(calls[name], fileSet.Position(message.Pos()))
			}
		}
	}
	return calls
}

// findEncodedMessage returns the message if expression calls one of panickingEncoders, and otherwise nil.
func findEncodedMessage(info *types.Info, expression ast.Expr) ast.Expr {
	call, isCall := expression.(*ast.CallExpr)
	if !isCall {
		return nil
	}
	selector, isSelector := call.Fun.(*ast.SelectorExpr)
	if !isSelector || !slices.Contains(panickingEncoders, selector.Sel.Name) {
		return nil
	}
	if function := info.Uses[selector.Sel]; function.Pkg() == nil || function.Pkg().Path() != wirePath {
		return nil
	}
	return call.Args[len(call.Args)-1]
}

// readSources returns the text of the module's Go files, tests included.
func readSources(t *testing.T) string {
	var text strings.Builder
	module := os.DirFS("../..")
	testutil.RequireNoError(t, fs.WalkDir(module, ".", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".go") {
			text.Write(testutil.Must(fs.ReadFile(module, path)))
		}
		return err
	}))
	return text.String()
}
