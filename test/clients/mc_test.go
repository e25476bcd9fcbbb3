package clients_test

import (
	"github.com/stretchr/testify/assert"
)

// requireMinIOClient uses a probe that fails in Midnight Commander, whose program has the same name.
func (s *session) requireMinIOClient() { s.requireClient("mc", "--json", "alias", "list") }

func testMinIOClient(s *session) {
	s.requireMinIOClient()
	remote := "skerry/" + s.bucket
	assert.Contains(s.t, s.runClient("mc", "stat", remote), "Anonymous: Disabled")
	s.writeSourceTree()
	s.runClient("mc", "mirror", "source", remote+"/tree")
	s.runClient("mc", "cp", "--recursive", remote+"/tree/", remote+"/copy")
	s.runClient("mc", "mirror", remote+"/copy", "downloaded")
	assert.Equal(s.t, s.hashTree("source"), s.hashTree("downloaded"))
	for _, name := range []string{"medium", "large"} {
		target := remote + "/" + name
		for _, algorithm := range []string{"CRC32C", "CRC32-FO", "CRC64NVME", "SHA256"} {
			s.runClient("mc", "cp", "--checksum", algorithm, "--tags", "a=1", "--attr", "sample=42", "source/"+name, target)
		}
		s.runClient("mc", "cp", "--preserve", target, target+".copy")
		_, err := s.captureOutput("mc", "put", "--if-not-exists", "source/"+name, target)
		assert.ErrorContains(s.t, err, "pre-conditions")
	}
	s.runClient("mc", "rb", "--force", remote)
}
