package s3api

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3xml"
	"skerry/internal/object/codec"
)

type tag struct {
	Name  string `xml:"Key"`
	Value string
}

// UnmarshalXML refuses the unknown and repeated elements that encoding/xml would ignore.
func (t *tag) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	var elements struct {
		Key, Value  []string
		Unsupported *s3xml.TextElement `xml:",any"`
	}
	if err := decoder.DecodeElement(&elements, &start); err != nil {
		return err
	}
	if len(elements.Key) > 1 || len(elements.Value) > 1 || elements.Unsupported != nil {
		return errors.New("a Tag may have only one Key and one Value")
	}
	*t = tag{Name: cmp.Or(elements.Key...), Value: cmp.Or(elements.Value...)}
	return nil
}

type tagSet struct {
	Tag         []tag
	Unsupported *s3xml.TextElement `xml:",any"`
}

// convertToPairs refuses a misspelled element, which would otherwise mean an empty set.
func (s tagSet) convertToPairs() (pairs []codec.Pair, err error) {
	for _, element := range s.Tag {
		pairs = append(pairs, codec.Pair(element))
	}
	return pairs, refuseElement(s.Unsupported)
}

func refuseElement(unknown *s3xml.TextElement) error {
	if unknown == nil {
		return nil
	}
	return fmt.Errorf("%w: unknown element %s", s3xml.ErrMalformed, unknown.XMLName.Local)
}

type taggingDocument struct {
	XMLName     xml.Name `xml:"Tagging"`
	TagSet      tagSet
	Unsupported *s3xml.TextElement `xml:",any"`
}

func (r *request) getTagging() error {
	tags, err := r.loadTags()
	if err != nil {
		return err
	}
	var document taggingDocument
	for _, pair := range tags {
		document.TagSet.Tag = append(document.TagSet.Tag, tag(pair))
	}
	return writeXML(r, "Tagging", document)
}

func (r *request) putTagging() error {
	var document taggingDocument
	if err := readXML(r, &document); err != nil {
		return err
	}
	tags, err := document.TagSet.convertToPairs()
	if err := cmp.Or(refuseElement(document.Unsupported), err); err != nil {
		return err
	}
	if r.key == "" {
		return r.writeEmpty(http.StatusNoContent, r.storeTags(tags))
	}
	if err := r.authorizeObjectTags(document.TagSet.Tag); err != nil {
		return err
	}
	return r.writeEmpty(http.StatusOK, r.storeTags(tags))
}

func (r *request) deleteTagging() error {
	return r.writeEmpty(http.StatusNoContent, r.storeTags(nil))
}

func (r *request) loadTags() ([]codec.Pair, error) {
	if r.key != "" {
		info, err := r.statVersion()
		return info.Tags, err
	}
	tags, err := r.buckets.GetBucketTags(r.ctx, r.bucket)
	if err == nil && len(tags) == 0 {
		return nil, apierror.New(http.StatusNotFound, "NoSuchTagSet", "the bucket has no tags")
	}
	return tags, err
}

func (r *request) storeTags(tags []codec.Pair) error {
	if r.key != "" {
		info, err := r.objects.SetVersionTags(r.ctx, r.bucket, r.key, r.versionID, tags)
		r.reportVersion(&info)
		return err
	}
	return r.buckets.SetBucketTags(r.ctx, r.bucket, tags)
}
