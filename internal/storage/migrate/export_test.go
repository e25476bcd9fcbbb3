package migrate

const (
	ConversionPollInterval = conversionPollInterval
	ConversionRetryDelay   = conversionRetryDelay
)
