package pgfence

import (
	"context"
	"errors"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	unicodeEncoding = "UTF8"
	// dataExceptionClass starts the SQLSTATE of a failed conversion.
	dataExceptionClass = "22"
)

// listNameEncodings returns the encodings in which the server must read the bytes of lock to
// get the keys of its marks. "" stands for a plain text parameter.
//
// pgx sends UTF-8 whatever client_encoding says, so the server can misread a name that the
// Java and Python drivers convert. Versions before 0.6.0 keep their marks under the misread
// name, so both keys are fenced. A key that the database cannot represent has no mark.
func listNameEncodings(ctx context.Context, tx pgx.Tx, lock string) (encodings []string, err error) {
	clientEncoding := tx.Conn().PgConn().ParameterStatus("client_encoding")
	if clientEncoding == unicodeEncoding || !strings.ContainsFunc(lock, func(character rune) bool { return character > unicode.MaxASCII }) {
		return []string{""}, nil
	}
	var conversionErr error
	for _, encoding := range []string{unicodeEncoding, clientEncoding} {
		if _, err := tx.Exec(ctx, "SAVEPOINT meridian_encoding"); err != nil {
			return nil, err
		}
		_, conversionErr = tx.Exec(ctx, "SELECT convert_from($1, $2) IS NULL", unpreparedMode, []byte(lock), encoding)
		if conversionErr == nil {
			encodings = append(encodings, encoding)
		} else if failure, ok := errors.AsType[*pgconn.PgError](conversionErr); !ok || !strings.HasPrefix(failure.Code, dataExceptionClass) {
			return nil, conversionErr
		}
		if _, err := tx.Exec(ctx, "ROLLBACK TO meridian_encoding; RELEASE meridian_encoding"); err != nil {
			return nil, err
		}
	}
	if len(encodings) == 0 {
		return nil, conversionErr
	}
	return encodings, nil
}
