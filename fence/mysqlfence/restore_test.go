package mysqlfence_test

import (
	"regexp"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
)

// As a dump does, this creates the table again with its earlier rows. The variable timestamp sets its creation time.
func checkRestoredTable(f fixture) {
	require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 5}))
	f.openWithSettings("timestamp=2000000000").execute("CREATE TABLE meridian.restored LIKE meridian.meridian_fence")
	f.execute("INSERT INTO meridian.restored SELECT * FROM meridian.meridian_fence")
	require.NoError(f, f.openWithSettings("time_zone=%27%2B09:00%27").advanceClaim("lock", fence.Claim{Token: 6}))
	f.execute("DROP TABLE meridian.meridian_fence")
	f.execute("RENAME TABLE meridian.restored TO meridian.meridian_fence")

	err := f.advanceClaim("lock", fence.Claim{Token: 5})
	require.ErrorContains(f, err, "a restore may have lost some")
	f.execute(regexp.MustCompile("DELETE .*''").FindString(err.Error()))
	require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 6}))
}
