package protocol

import (
	"fmt"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const (
	// MaxNamespacesPerCreation bounds the names of one CreateNamespace.
	MaxNamespacesPerCreation = 256
	// MaxNamespacesPerPage bounds NamespacePage.max_count.
	MaxNamespacesPerPage = 4096

	// NamespacePagesCapability is needed for AdminRequest.namespace_page.
	NamespacePagesCapability = "namespace-pages"
	// BulkCreationCapability is needed for CreateNamespace.additional_names.
	BulkCreationCapability = "bulk-creation"
)

// ListCreatedNames returns the names in creation.
func ListCreatedNames(creation *meridianv1.CreateNamespace) []string {
	return append([]string{creation.GetName()}, creation.GetAdditionalNames()...)
}

// ValidateNamespaceList rejects an invalid or repeated name.
func ValidateNamespaceList(names []string) error {
	isListed := make(map[string]bool, len(names))
	for _, name := range names {
		if err := ValidateNamespace(name); err != nil {
			return err
		}
		if isListed[name] {
			return fmt.Errorf("namespace %q is listed twice", name)
		}
		isListed[name] = true
	}
	return nil
}

func validateCreatedNames(creation *meridianv1.CreateNamespace) error {
	if count := len(creation.GetAdditionalNames()); count >= MaxNamespacesPerCreation {
		return fmt.Errorf("the number of additional_names (%d) must not exceed %d", count, MaxNamespacesPerCreation-1)
	}
	return ValidateNamespaceList(ListCreatedNames(creation))
}

func validateNamespacePage(page *meridianv1.NamespacePage) error {
	if page.GetMaxCount() > MaxNamespacesPerPage {
		return fmt.Errorf("namespace_page.max_count (%d) must not exceed %d", page.MaxCount, MaxNamespacesPerPage)
	}
	return validateIdentifier("namespace_page.first_name", page.GetFirstName())
}

// SelectPage returns the elements of items, which is sorted by name, that page selects among those for
// which isIncluded is true. A nil page selects all. It does not modify items.
func SelectPage[T any](items []T, page *meridianv1.NamespacePage, getName func(T) string, isIncluded func(name string) bool) (selected []T) {
	first, _ := slices.BinarySearchFunc(items, page.GetFirstName(), func(item T, name string) int { return strings.Compare(getName(item), name) })
	for _, item := range items[first:] {
		if page != nil && len(selected) == int(page.MaxCount) {
			break
		}
		if isIncluded(getName(item)) {
			selected = append(selected, item)
		}
	}
	return selected
}
