package client_test

import (
	"bytes"
	"errors"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// An alias gives a type a public name, so only its declaration may refer to an internal package.
func TestExportedSignaturesNameNoInternalType(t *testing.T) {
	for _, directory := range []string{".", "grpcresolver", "hostconfig", "../schema", "../verify"} {
		paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
		if err != nil || len(paths) == 0 {
			t.Fatalf("%s has no Go file: %v", directory, err)
		}
		for _, filePath := range paths {
			if references := listInternalReferences(t, filePath); len(references) > 0 && !strings.HasSuffix(filePath, "_test.go") {
				t.Errorf("exported declarations of %s name %v", filePath, references)
			}
		}
	}
}

func listInternalReferences(t *testing.T, filePath string) (references []string) {
	file, err := parser.ParseFile(token.NewFileSet(), filePath, nil, 0)
	testutil.RequireNoError(t, err)
	isInternal := map[string]bool{}
	for _, imported := range file.Imports {
		name := path.Base(strings.Trim(imported.Path.Value, `"`))
		if imported.Name != nil {
			name = imported.Name.Name
		}
		isInternal[name] = strings.Contains(imported.Path.Value, "/internal/")
	}
	ast.FileExports(file)
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			node.Body = nil
			return node.Recv == nil || slices.ContainsFunc(slices.Collect(ast.Preorder(node.Recv.List[0].Type)), isExportedName)
		case *ast.TypeSpec:
			return !node.Assign.IsValid()
		case *ast.ValueSpec:
			node.Values = nil
		case *ast.SelectorExpr:
			if qualifier, isName := node.X.(*ast.Ident); isName && isInternal[qualifier.Name] {
				references = append(references, qualifier.Name+"."+node.Sel.Name)
			}
		}
		return true
	})
	return references
}

func isExportedName(node ast.Node) bool {
	name, isName := node.(*ast.Ident)
	return isName && name.IsExported()
}

func TestEveryTypeInAStatusHasAPublicName(t *testing.T) {
	source, err := os.ReadFile("status.go")
	testutil.RequireNoError(t, err)
	for pending := []reflect.Type{reflect.TypeFor[client.Status]()}; len(pending) > 0; pending = pending[1:] {
		current := pending[0]
		switch {
		case current.Name() == "" && current.Kind() != reflect.Struct:
			pending = append(pending, current.Elem())
		case !strings.Contains(current.PkgPath(), "/internal/"):
		case !bytes.Contains(source, []byte("= "+current.String()+"\n")):
			t.Errorf("status.go has no alias for %s", current)
		case current.Kind() == reflect.Struct:
			for field := range current.Fields() {
				pending = append(pending, field.Type)
			}
		}
	}
}

func getError[T any](_ T, err error) error { return err }

func TestInvalidInputMatchesErrInvalid(t *testing.T) {
	ctx, cluster := startCluster(t)
	c, key := newClient(t, cluster), client.GenerateSigningKey()
	issued, err := issue(ctx, c, webInstance)
	testutil.RequireNoError(t, err)
	for i, err := range []error{
		getError(client.New(client.Config{})), getError(client.ParseToken("token")), getError(client.GenerateKey("dsa")),
		getError(c.Issue(ctx, client.IssueRequest{Name: webInstance, PublicKey: "key"})), getError(issue(ctx, c, schema.InstanceName{})),
		getError(c.Register(ctx, webInstance, "address")), getError(c.Prepare(ctx, &schema.RefreshShares{}, 0, key)),
		getError(c.Execute(ctx, &schema.RefreshShares{}, key[1:])), getError(c.Enroll(ctx, &client.Token{}, "host")),
		getError(c.DialContext(ctx, "udp", "web")), getError(c.Lookup(ctx, "Web!")), getError(c.OfferHead(ctx, "r9", c.Head())),
		getError(schema.ParseRequest(nil)), getError(schema.ParseEntry(nil)), new(schema.Hash).UnmarshalText(bytes.Repeat([]byte("z"), 64)),
		getError(verify.ParseChain(nil, cluster.GenesisHash)), getError(verify.ParseCheckpoint(nil)),
	} {
		if !errors.Is(err, client.ErrInvalid) {
			t.Errorf("error %d is %v, expected one that matches ErrInvalid", i, err)
		}
	}

	text, err := c.Chain().FormatReceipt(issued.Receipt)
	testutil.RequireNoError(t, err)
	for index := range len(text) + len(issued.Leaf.Raw) {
		altered := slices.Concat(text, issued.Leaf.Raw)
		altered[index] ^= 3
		receipt, err := c.Chain().ParseReceipt(altered[:len(text)])
		if err == nil {
			_, err = c.Chain().VerifyCertificate(altered[len(text):], receipt, nil)
		}
		if err != nil && errors.Is(err, verify.ErrInvalid) == errors.Is(err, verify.ErrUnknownEpoch) {
			t.Errorf("error for byte %d is %v, expected one that matches either ErrInvalid or ErrUnknownEpoch", index, err)
		}
	}
}

// Go's documentation tools show no members of an alias, so its comment must list them.
func TestCommentOfEachAliasNamesItsMembers(t *testing.T) {
	var source []byte
	for _, filePath := range testutil.Must(filepath.Glob("*.go")) {
		source = append(source, testutil.Must(os.ReadFile(filePath))...)
	}
	for _, value := range []any{
		client.Certificate{}, client.Credential{}, client.RevocationList{}, client.Token{}, client.MemberStatus{}, client.RejectedError{},
		client.UnavailableError{}, client.ReplicaError{}, client.OutcomeUnknownError{}, client.EndpointConflictError{},
	} {
		aliased := reflect.TypeOf(value)
		comment := regexp.MustCompile(`(?m)(^//.*\n)+type \w+ = ` + aliased.String() + `$`).Find(source)
		for field := range aliased.Fields() {
			if field.IsExported() && !bytes.Contains(comment, []byte(field.Name)) {
				t.Errorf("the comment of %s omits the field %s", aliased.Name(), field.Name)
			}
		}
	}
}
