package grantlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCursorDecodesOnlyInItsHistory(t *testing.T) {
	history := HistoryID{Namespace: "orders", StartIndex: 5}
	cursor := Cursor{Revision: 7, Name: "a name with spaces", IsInGap: true, LastRevision: 9}
	token := cursor.Encode(history)
	decoded, err := DecodeCursor(token, history)
	require.NoError(t, err)
	require.Equal(t, cursor, decoded)

	_, err = DecodeCursor(token, HistoryID{Namespace: "quotes", StartIndex: 5})
	require.ErrorContains(t, err, `of namespace "orders", not of quotes`)
	_, err = DecodeCursor(token, HistoryID{Namespace: "orders", StartIndex: 6})
	require.ErrorContains(t, err, "deleted or disabled")
}
