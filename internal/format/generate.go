package format

//go:generate go -C ../.. run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
